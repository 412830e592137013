/* The system's <math.h>, with the results that stencil_exact.h fixes. */
#include "stencil_builtins.h"
#include_next <math.h>
#include "stencil_exact.h"
