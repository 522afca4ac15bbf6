/**
 * A server's data directory: its identity and age, durable writes, checksums, and the repair of torn files. Calls block.
 * A repair runs on one thread, before the server opens the files.
 */
package dev.tuvalu.storage.disk;
