/**
 * The Java client. {@link dev.tuvalu.client.TuvaluClient} calls a cluster and {@link dev.tuvalu.client.NodeClient} one
 * node.
 *
 * <p>Clients are thread-safe and builders are not. Futures fail with {@link dev.tuvalu.api.TuvaluException}. They
 * complete on I/O threads, so their callbacks must not block.
 */
package dev.tuvalu.client;
