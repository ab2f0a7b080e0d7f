package io.listguard.objectstore;

/** An object as HEAD shows it. */
public record ObjectHead(ObjectSummary summary, ObjectMetadata metadata) {}
