"""library.scenario, with the lag of this directory's clusters."""
from library.scenario import *

LAG_SECONDS = 10
SMALL_CLUSTER = describe_small_cluster(LAG_SECONDS)
