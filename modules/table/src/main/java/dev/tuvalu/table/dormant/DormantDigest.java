package dev.tuvalu.table.dormant;

/** A summary of a segment's dormant rows, which is equal on all copies at one version. A replica's {@code optimizerDigest} is 0. */
public record DormantDigest(long rowDigest, long optimizerDigest) {}
