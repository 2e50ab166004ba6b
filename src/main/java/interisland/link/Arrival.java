package interisland.link;

/** A well-formed parcel from a neighbour, which goes on holding it until told that it is kept. */
public record Arrival(String neighbour, int session, long sequence, byte[] parcel) {}
