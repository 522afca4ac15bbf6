/** Secret files and TLS material. Settings hold only paths, are immutable, and read the files on demand. */
package dev.tuvalu.core.security;
