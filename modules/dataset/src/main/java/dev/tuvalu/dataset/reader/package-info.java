/** Extracts each column's text from delimited, JSON Lines and Parquet files. Each reader belongs to one thread. */
package dev.tuvalu.dataset.reader;
