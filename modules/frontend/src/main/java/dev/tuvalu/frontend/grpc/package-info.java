/** Serves the operations over gRPC. A connection's state belongs to its I/O thread. */
package dev.tuvalu.frontend.grpc;
