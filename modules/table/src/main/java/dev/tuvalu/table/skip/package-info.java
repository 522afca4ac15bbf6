/**
 * The replicated state of the reaction to skips. Trainers keep each user's <i>history</i> of recent swipes, and every copy of a
 * shard keeps the <i>demotions</i> that follow from it. Both are off the heap, keyed by the hash of the user's key, and change
 * with the steps and segments of their table. The table's writer thread owns them; demotions are read on any thread.
 */
@NullMarked
package dev.tuvalu.table.skip;

import org.jspecify.annotations.NullMarked;
