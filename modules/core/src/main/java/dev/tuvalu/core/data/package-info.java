/** The schema and the reusable columnar batches of the data path. Batches are not thread-safe. */
package dev.tuvalu.core.data;
