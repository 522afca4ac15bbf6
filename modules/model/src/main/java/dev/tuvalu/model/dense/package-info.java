/**
 * The dense network, its forward and backward passes and its optimizer. Networks and optimizers are immutable; each
 * pass belongs to one thread.
 */
package dev.tuvalu.model.dense;
