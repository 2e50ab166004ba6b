package interisland.dns.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.dns.Name;
import interisland.dns.ZonePattern;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

class ScopeTest {
  private static final Name WIKI = Name.of("wiki.earth.");
  private static final Scope ONE_NAME = new Scope(List.of(new ZonePattern(WIKI)), null);

  @ParameterizedTest
  @ValueSource(ints = {Type.NS, Type.DS, Type.DNAME})
  void aTypeThatRedirectsNeedsTheNamesBelowOrMustBeListed(int type) {
    Scope listed = new Scope(ONE_NAME.names(), Set.of(type));
    Scope subtree = new Scope(List.of(new ZonePattern(WIKI), ZonePattern.below(WIKI)), null);
    Scope above = new Scope(List.of(ZonePattern.of("*.earth.")), null);

    assertThatThrownBy(() -> ONE_NAME.require("key", WIKI, type)).hasMessageContaining("below");
    for (Scope scope : List.of(listed, subtree, above)) {
      scope.require("key", WIKI, type);
      scope.about(List.of(WIKI)).require("key", WIKI, type);
      assertThat(scope.includes(listed)).isTrue();
    }
    assertThat(ONE_NAME.includes(listed)).isFalse();
    assertThat(ONE_NAME.sharedWith(listed).types()).isEmpty();
    assertThat(listed.sharedWith(subtree).types()).containsExactly(type);
  }
}
