/** What goes wrong, as clients and operators are told of it. */
package interisland.base.health;
