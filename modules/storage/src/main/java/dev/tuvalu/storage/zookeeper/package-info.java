/**
 * The metadata store, its client's failover between servers, and a coordinator's ZooKeeper server with the guard of its
 * vote. Callbacks run on ZooKeeper's threads, and monitors on threads of their own.
 */
package dev.tuvalu.storage.zookeeper;
