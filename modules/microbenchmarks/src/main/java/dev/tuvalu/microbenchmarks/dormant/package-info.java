/** Compares the files of dormant rows with RocksDB. */
package dev.tuvalu.microbenchmarks.dormant;
