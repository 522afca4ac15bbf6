/**
 * The model's side of the reaction to skips: a worker turns events into swipes, and a replica applies a user's demotions to its
 * predictions. {@link dev.tuvalu.table.skip} has the state between them. Instances are not thread-safe unless they are immutable.
 */
@NullMarked
package dev.tuvalu.model.skip;

import org.jspecify.annotations.NullMarked;
