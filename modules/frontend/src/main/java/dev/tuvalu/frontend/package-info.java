/**
 * The public listener: gRPC and HTTP/JSON on one port, in front of the services of {@code dev.tuvalu.core.service}.
 *
 * <p>Each connection belongs to one I/O thread, which decodes a request, calls the service and encodes the response.
 * Large requests and responses move to a separate pool, so that they do not delay the thread's other connections.
 */
package dev.tuvalu.frontend;
