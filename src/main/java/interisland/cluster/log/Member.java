package interisland.cluster.log;

/**
 * One gateway of an island.
 *
 * @param address {@code host:port} of its peer port when it joined, which tells it from a later
 *     member of the same name. The {@link AddressBook} knows where it is now.
 */
public record Member(String name, String address) {}
