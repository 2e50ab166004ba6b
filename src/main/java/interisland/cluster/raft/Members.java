package interisland.cluster.raft;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import java.util.List;
import java.util.stream.Stream;

/** Members in binary form. */
final class Members {
  static final int MAX_VOTERS = 9;

  private Members() {}

  static ByteWriter write(ByteWriter out, Member member) {
    return out.text(member.name()).text(member.address());
  }

  static Member read(ByteReader in) {
    return new Member(in.text(), in.text());
  }

  static ByteWriter writeAll(ByteWriter out, List<Member> members) {
    out.varint(members.size());
    members.forEach(member -> write(out, member));
    return out;
  }

  static List<Member> readAll(ByteReader in) {
    return Stream.generate(() -> read(in)).limit(in.count(MAX_VOTERS)).toList();
  }
}
