package interisland.dtn.link.frame;

import com.fasterxml.jackson.annotation.JsonProperty;

/** A well-formed packet from a neighbour, which goes on holding it until told that it is kept. */
public record Arrival(
    String neighbour, int session, long sequence, @JsonProperty("parcel") byte[] packet) {}
