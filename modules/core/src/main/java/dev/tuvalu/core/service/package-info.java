/** The operations behind the public interface. Implementations are thread-safe and never block. */
package dev.tuvalu.core.service;
