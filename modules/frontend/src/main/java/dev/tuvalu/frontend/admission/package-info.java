/**
 * Admits or rejects a request by its API token, its memory and its I/O thread's load. The I/O threads share the memory
 * limits.
 */
package dev.tuvalu.frontend.admission;
