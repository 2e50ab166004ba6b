package interisland.cluster.log;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import java.util.List;
import java.util.stream.Stream;

/** Members in binary form. */
public final class Members {
  public static final int MAX_VOTERS = 9;

  private Members() {}

  public static ByteWriter write(ByteWriter out, Member member) {
    return out.text(member.name()).text(member.address());
  }

  public static Member read(ByteReader in) {
    return new Member(in.text(), in.text());
  }

  public static ByteWriter writeAll(ByteWriter out, List<Member> members) {
    out.varint(members.size());
    members.forEach(member -> write(out, member));
    return out;
  }

  public static List<Member> readAll(ByteReader in) {
    return Stream.generate(() -> read(in)).limit(in.count(MAX_VOTERS)).toList();
  }
}
