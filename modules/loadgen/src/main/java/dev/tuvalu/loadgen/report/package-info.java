/** Thread-safe recorders of measurements, their serialized form, and the report that merges them. Performs no calls. */
package dev.tuvalu.loadgen.report;
