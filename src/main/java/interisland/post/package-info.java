/**
 * Letters between islands, end to end: sealed, exactly once and in order. {@link
 * interisland.post.PostOffice} is the replicated subject behind {@link interisland.post.Post}.
 */
package interisland.post;
