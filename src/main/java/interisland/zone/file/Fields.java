package interisland.zone.file;

import interisland.base.codec.MalformedException;
import interisland.dns.Name;
import interisland.dns.Rdata;
import interisland.dns.Rr;
import interisland.dns.Words;
import interisland.zone.ZoneRules;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.DClass;
import org.xbill.DNS.TTL;

/**
 * What follows a record's owner: a TTL and a class, both optional and in either order, its type and
 * its data. Faults are thrown as {@link IOException}.
 *
 * @param ttl {@link #NO_TTL} if none is stated
 */
record Fields(int ttl, int type, List<String> data) {
  static final int NO_TTL = -1;

  static Fields of(List<String> words, int from) throws IOException {
    int ttl = NO_TTL;
    for (int at = from; at < words.size(); at++) {
      String word = words.get(at);
      if (ttl == NO_TTL && Character.isDigit(word.charAt(0))) {
        ttl = ttl(word);
      } else if (!word.equalsIgnoreCase("IN") && !word.equalsIgnoreCase("CLASS1")) {
        return new Fields(ttl, type(word), words.subList(at + 1, words.size()));
      }
    }
    throw new IOException("the record has no type");
  }

  static int ttl(String word) throws IOException {
    try {
      long seconds = TTL.parse(word, false);
      if (seconds > Integer.MAX_VALUE) {
        throw new IOException("the TTL " + word + " is over the limit of " + Integer.MAX_VALUE);
      }
      return (int) seconds;
    } catch (NumberFormatException e) {
      throw new IOException(word + " is not a TTL", e);
    }
  }

  static int type(String word) throws IOException {
    try {
      return Rdata.type(word);
    } catch (MalformedException e) {
      throw new IOException(
          DClass.value(word) >= 0
              ? "the class is " + word + ", and only IN is served"
              : e.getMessage(),
          e);
    }
  }

  static org.xbill.DNS.Name name(String word, org.xbill.DNS.@Nullable Name origin)
      throws IOException {
    try {
      return Words.name(word, origin);
    } catch (MalformedException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  Rr toRecord(org.xbill.DNS.Name owner, int recordTtl, org.xbill.DNS.@Nullable Name origin)
      throws IOException {
    if (ZoneRules.isMeta(type)) {
      throw new IOException(Rdata.typeName(type) + " is not a type that a zone can hold");
    }
    try {
      return new Rr(Name.of(owner), type, recordTtl, Rdata.parse(type, data, origin));
    } catch (MalformedException e) {
      throw new IOException("bad " + Rdata.typeName(type) + " data: " + e.getMessage(), e);
    }
  }
}
