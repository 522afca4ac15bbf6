/** Assembles each role from protocols and adapters, and loads its configuration. */
package dev.tuvalu.node;
