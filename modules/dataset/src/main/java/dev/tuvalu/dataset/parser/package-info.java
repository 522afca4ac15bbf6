/** Converts the text of columns to IDs, labels, timestamps and events. Each parser belongs to one thread. */
package dev.tuvalu.dataset.parser;
