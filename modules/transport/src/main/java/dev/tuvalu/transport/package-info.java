/**
 * The event loops and the network transport of real processes. {@link dev.tuvalu.transport.ThreadEventLoop} and {@link
 * dev.tuvalu.transport.NettyTransport} are thread-safe. Each connection, with its queue and its pending calls, is
 * confined to one I/O thread.
 */
package dev.tuvalu.transport;
