package io.listguard.objectstore;

import org.jspecify.annotations.Nullable;

/** The object to copy. With {@code expectedEtag}, any other version fails the copy. */
public record CopySource(String key, @Nullable String expectedEtag) {}
