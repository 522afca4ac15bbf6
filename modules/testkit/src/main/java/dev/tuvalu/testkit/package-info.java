/**
 * Runs the production protocol classes against a virtual clock, network and storage. Everything runs on the thread that
 * calls {@link dev.tuvalu.testkit.Simulator}, and one seed determines every delay and fault.
 */
package dev.tuvalu.testkit;
