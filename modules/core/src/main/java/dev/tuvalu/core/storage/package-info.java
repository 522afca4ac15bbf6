/** Durable storage as protocols see it. Implementations are thread-safe and complete futures on any thread. */
package dev.tuvalu.core.storage;
