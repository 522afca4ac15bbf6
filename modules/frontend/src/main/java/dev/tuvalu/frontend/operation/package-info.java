/** The public operations, independent of the protocol that carries them. Every I/O thread calls them. */
package dev.tuvalu.frontend.operation;
