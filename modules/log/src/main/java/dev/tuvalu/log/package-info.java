/**
 * Replicated logs and checkpoints, each a list of ledgers in one versioned metadata value.
 *
 * <p>A ledger is labeled with the metadata version read before its creation, and is listed only by a compare-and-set on
 * that version. Any later version that omits the ledger therefore proves that it can be deleted.
 *
 * <p>Every object is confined to the event loop that it was given, and completes its futures on that loop.
 */
package dev.tuvalu.log;
