/** A log that holds no thread up. */
package interisland.base.log;
