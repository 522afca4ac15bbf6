/** The demonstration of one user's ranking before and after three skips. Runs on the calling thread. */
package dev.tuvalu.loadgen.demo;
