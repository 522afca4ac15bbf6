/**
 * Durable storage as protocols see it, and the codecs that they share. Implementations are thread-safe and complete
 * futures on any thread.
 */
package dev.tuvalu.core.storage;
