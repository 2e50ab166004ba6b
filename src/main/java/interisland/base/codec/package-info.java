/** Values as bytes, for disks and links. */
package interisland.base.codec;
