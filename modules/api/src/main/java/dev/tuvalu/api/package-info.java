/** The values and policies that clients and servers share. Every type is thread-safe unless it says otherwise. */
package dev.tuvalu.api;
