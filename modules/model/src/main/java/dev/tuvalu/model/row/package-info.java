/**
 * The keys, initial values, gradients and optimizer of embedding rows. An object with a buffer belongs to one thread.
 */
package dev.tuvalu.model.row;
