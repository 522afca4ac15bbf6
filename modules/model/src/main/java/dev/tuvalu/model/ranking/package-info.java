/** Turns the predictions of a request into the per-candidate fields of its response. Each thread needs its own instances. */
package dev.tuvalu.model.ranking;
