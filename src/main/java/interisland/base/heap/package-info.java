/** Bounds, in bytes, what buffers and queues may take of the heap. */
package interisland.base.heap;
