/**
 * The clock that orders swipes: a batch that is sent after another one's acknowledgement gets a higher time, in any partition. It
 * depends on no controller, wall clock or message delay.
 *
 * <ol>
 *   <li>Each ingest process has a {@link dev.tuvalu.ingest.clock.SwipeClock}, which never falls, and is above the times in the logs that it leads.
 *   <li>A leader acknowledges a time only once it has proved that the clock of every partition's leader is above it.
 *   <li>A new leadership logs and acknowledges no events until every other partition's leader has <i>confirmed</i> it. That leader then
 *       applies the second rule to the new leader's clock, and the new leader's clock is above that leader's. A confirmation waits for an
 *       append, so a deposed leader gives none.
 * </ol>
 */
package dev.tuvalu.ingest.clock;
