/** Plumbing that knows nothing of DNS or of islands. */
package interisland.base;
