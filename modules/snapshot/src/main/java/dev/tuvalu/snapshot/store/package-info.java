/** The locations of snapshots: directories, and prefixes of S3 buckets. Their methods block, and are thread-safe. */
package dev.tuvalu.snapshot.store;
