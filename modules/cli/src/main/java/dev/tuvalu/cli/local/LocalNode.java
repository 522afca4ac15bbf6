package dev.tuvalu.cli.local;

import org.jspecify.annotations.Nullable;

/** One node of a local cluster, as listed in {@code cluster.json}. */
public record LocalNode(
        String name,
        String role,
        long pid,
        @Nullable String url,
        @Nullable String dataDirectory) {}
