package interisland.node.recovery;

import interisland.tools.lab.Release;

class UpgradeFrom04IT extends UpgradeIT {
  UpgradeFrom04IT() {
    super(Release.FORMAT_4);
  }
}
