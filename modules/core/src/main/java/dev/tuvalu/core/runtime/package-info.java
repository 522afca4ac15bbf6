/** Time, threads and the network as protocols see them. Each protocol object is confined to one event loop. */
package dev.tuvalu.core.runtime;
