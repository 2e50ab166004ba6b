/**
 * Partial replicas: zones of another island that are held name by name. A miss subscribes to a name
 * at its origin, which replies with the name's verdict and then pushes every change to it.
 */
package interisland.replication.partial;
