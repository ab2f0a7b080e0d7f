"""library.gateway, with the default lag."""
import functools
from library.gateway import *

run_case = functools.partial(run_case, lag_options=())
