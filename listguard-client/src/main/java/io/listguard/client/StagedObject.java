package io.listguard.client;

/** A complete object at a staging key, with the ETag that the store returned for it. */
public record StagedObject(String key, long length, String etag) {}
