/** Checks a cluster's state through its public interface: visibility, event counts and digests. Methods block. */
package dev.tuvalu.loadgen.audit;
