/** Fixtures that the tests of several modules share. Each belongs to the thread of its test. */
package dev.tuvalu.testsupport;
