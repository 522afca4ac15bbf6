/**
 * The ledger store, with placement and recovery, and a bookie's registration, authentication and repair. An append
 * completes on BookKeeper's threads; every other operation blocks a thread of its own.
 */
package dev.tuvalu.storage.bookkeeper;
