/** Downloads shards, and writes and reads embedding files. Each object belongs to one thread. */
package dev.tuvalu.dataset.embedding;
