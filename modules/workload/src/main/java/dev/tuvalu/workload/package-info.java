/**
 * Seeded synthetic traffic for the default features. A {@link dev.tuvalu.workload.Population} is immutable and shared;
 * each thread uses its own {@link dev.tuvalu.workload.TrafficGenerator}.
 */
package dev.tuvalu.workload;
