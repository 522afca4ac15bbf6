/** The values that clients and servers must agree on. Every type is immutable and thread-safe. */
package dev.tuvalu.api;
