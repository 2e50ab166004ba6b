package interisland.node.recovery;

import interisland.tools.lab.Release;

class UpgradeFrom02IT extends UpgradeIT {
  UpgradeFrom02IT() {
    super(Release.FORMAT_2);
  }
}
