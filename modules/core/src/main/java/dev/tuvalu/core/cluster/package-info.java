/** Immutable views of the placement, and the calls that cross module boundaries. */
package dev.tuvalu.core.cluster;
