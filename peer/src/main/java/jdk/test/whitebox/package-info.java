/** Crosswalk's own binding to the JVM's compilers, which only {@code host.process.Compilers} uses. The JVM dictates this name. */
package jdk.test.whitebox;
