/** The offsets, holds and fences of sources. A partition's sources are confined to its data loop. */
package dev.tuvalu.ingest.source;
