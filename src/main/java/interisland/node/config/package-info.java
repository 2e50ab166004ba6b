/** The TOML files: a node's config, a party's secrets, the federation, and a lab's scenario. */
package interisland.node.config;
