/** The values that clients and servers must agree on. Every type is thread-safe. */
package dev.tuvalu.api;
