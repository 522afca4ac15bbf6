/**
 * The settings, threads and credentials that the other storage packages share. It depends on none of them.
 */
package dev.tuvalu.storage.common;
