package interisland.node;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.dns.access.Access;
import interisland.node.admin.HealthWatch;
import interisland.serve.http.Router;
import interisland.simulation.Blueprint;
import interisland.simulation.World;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class OpenApiTest {
  @Test
  void itsPathsMethodsAndParametersAreTheRouters() {
    var island =
        new Blueprint.Island("earth", 1, List.of(Name.of("earth.")), List.of(), List.of(), true);
    World world = new World(new Blueprint().island(island), 1).start();
    var gateway = world.machines().findFirst().orElseThrow().gateway();
    Router router =
        new Router(
            Api.groups(
                gateway,
                new Access(List.of(), List.of(), List.of()),
                new HealthWatch(gateway),
                List.of(),
                new InetSocketAddress(7053),
                () -> {},
                Path.of("unused")));

    List<String> served =
        router.routes().stream()
            .filter(
                route -> !route.method().equals("HEAD") && !route.path().startsWith("/dashboard/"))
            .map(
                route ->
                    route.method()
                        + " "
                        + route.path().replace("*", "{id}")
                        + new TreeSet<>(route.parameters()))
            .toList();

    assertThat(Specification.operations())
        .map(
            each ->
                each.method()
                    + " "
                    + each.path()
                    + each.query().map(field -> field.path("name").asString()).sorted().toList())
        .containsExactlyInAnyOrderElementsOf(served);
  }

  @Test
  void everyReferenceResolves() {
    assertThat(Specification.ROOT.findValuesAsString("$ref"))
        .isNotEmpty()
        .noneMatch(target -> Specification.ROOT.at(target.substring(1)).isMissingNode());
  }
}
