package interisland.tools.cli;

import interisland.base.codec.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Adds the replies to the calls of one update up to the reply that a single call would get. */
final class UpdateTally {
  private final ObjectNode serials = Json.MAPPER.createObjectNode();
  private long applied;

  long applied() {
    return applied;
  }

  /** Takes the reply to a body that followed this many lines, and gives the reply to all so far. */
  JsonNode add(JsonNode reply, long linesBefore) {
    if (!(reply.deepCopy() instanceof ObjectNode all)) {
      return reply;
    }
    long saved = reply.path("applied").asLong(0);
    applied += saved;
    reply.path("serials").forEachEntry(serials::set);
    if (reply.has("line")) {
      long line = reply.path("line").asLong();
      all.put("line", linesBefore + line);
      all.put(
          "error",
          reply
              .path("error")
              .asString()
              .replaceFirst("^line " + line + ":", "line " + (linesBefore + line) + ":")
              .replace("(" + saved + " saved before it", "(" + applied + " saved before it"));
    }
    return all.put("applied", applied).set("serials", serials.deepCopy());
  }
}
