/** Serves the operations over HTTP/JSON. A connection's state belongs to its I/O thread. */
package dev.tuvalu.frontend.http;
