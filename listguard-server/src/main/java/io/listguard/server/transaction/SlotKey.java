package io.listguard.server.transaction;

/** Identifies the slot of one name in one directory. */
public record SlotKey(long directoryId, String name) {}
