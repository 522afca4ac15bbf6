/** Orders the events of files by time, in bounded memory. Each object belongs to one thread. */
package dev.tuvalu.dataset.sort;
