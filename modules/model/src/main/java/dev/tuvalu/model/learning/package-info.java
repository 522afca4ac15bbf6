/**
 * Training on batches of events: the worker's side, the shard owner's side, and offline evaluation that combines both.
 *
 * <p>Each object belongs to one thread at a time, except {@link dev.tuvalu.model.learning.QualityMonitor}.
 */
package dev.tuvalu.model.learning;
