/**
 * The ranking model: its forward and backward passes, its dense network and its optimizers.
 *
 * <p>Every result is a function of the inputs alone, bit for bit, on any processor and in any JIT tier. Settings,
 * networks and optimizers are immutable; every other class holds reusable buffers and belongs to one thread.
 */
package dev.tuvalu.model;
