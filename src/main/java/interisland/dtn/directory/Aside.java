package interisland.dtn.directory;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import interisland.base.codec.Cbor;
import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.federation.Federation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a site and its headquarters tell only each other. An aside has a place in the statement log,
 * so it keeps its order among the statements and is repeated as they are. It is never passed on, so
 * the notice's seal proves its author, and it has no signature.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
sealed interface Aside {
  /**
   * All that a site wants to be kept told of. It replaces the site's last wish.
   *
   * @param sites the other sites that it knows
   * @param names those that its hosts have missed
   * @param patterns the zones that it subscribes to or covers
   * @param lacksLog whether it has yet to be given the statements that it was spared
   */
  record Wish(
      boolean everything,
      List<String> sites,
      List<Name> names,
      List<ZonePattern> patterns,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean lacksLog)
      implements Aside {
    Wish(List<String> sites, List<Name> names, List<ZonePattern> patterns) {
      this(false, sites, names, patterns, null);
    }

    static Wish forEverything(boolean lacksLog) {
      return new Wish(true, List.of(), List.of(), List.of(), lacksLog);
    }
  }

  /**
   * Some of an authority's directory, as it is at this place in the log.
   *
   * @param complete whether the site now has all of it
   * @param answered the wished names whose holders, if they have any, the site has now been told of
   * @param unsure whether the authority may have forgotten sites, and with them other areas
   * @param plan the version of the whole plan that the part's links are from, or amend
   * @param log all of the authority's statements in their order, for a site that was spared some
   *     and may now have to pass them on
   */
  record Briefing(
      Federation part,
      boolean complete,
      List<Name> areas,
      List<Name> answered,
      boolean unsure,
      @Nullable Long plan,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Statement.Signed> log)
      implements Aside {
    /** What every briefed site is told: these topics of an index, and the areas. */
    static Briefing forAll(FleetIndex index, List<String> topics, List<Name> areas) {
      long plan = index.federation.version(Statement.PLAN);
      return new Briefing(index.only(topics), false, areas, List.of(), false, plan, null);
    }

    /** The same news, with no word that anything else is nobody's. */
    Briefing withoutVacancies() {
      return new Briefing(part, false, areas, List.of(), true, plan, log);
    }
  }

  /** A statement for a site to keep unread, and to give back after either has lost its state. */
  record Deposit(Statement.Signed statement) implements Aside {}

  static boolean isOne(Statement.Signed item) {
    return item.signature().length == 0;
  }

  static Aside read(Statement.Signed item) {
    return Cbor.decode(item.statement(), Aside.class);
  }

  default Statement.Signed toItem() {
    return new Statement.Signed(Cbor.encode(this), new byte[0]);
  }
}
