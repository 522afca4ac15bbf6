/**
 * The load generator of {@code scripts/benchmarks/overload.sh}. It uses only the public interface and the libraries of
 * a distribution, so it also runs against an earlier release, with that release's client.
 */
package dev.tuvalu.microbenchmarks.overload;
