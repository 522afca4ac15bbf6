/**
 * Vector and matrix arithmetic whose results are equal on every processor. The functions are stateless; a matrix
 * belongs to its caller.
 */
package dev.tuvalu.model.math;
