/** Turns a partition's events into gradients and delivers them. Each worker is confined to one event loop. */
package dev.tuvalu.trainer.worker;
