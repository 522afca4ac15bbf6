/**
 * Durable storage on Apache BookKeeper and ZooKeeper.
 *
 * <p>{@link dev.tuvalu.storage.StorageClient} implements the stores that protocols use. {@link
 * dev.tuvalu.storage.CoordinatorServer} and {@link dev.tuvalu.storage.StorageServer} run a ZooKeeper server and a
 * bookie, and keep an empty or outdated disk from voting or shortening a ledger.
 *
 * <p>Public classes are thread-safe. An append is asynchronous from end to end; every other call blocks a virtual
 * thread of its own. ZooKeeper reads its security settings from global state, so a process joins only one cluster.
 */
package dev.tuvalu.storage;
