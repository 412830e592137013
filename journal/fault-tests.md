# Fault tests on real processes

See [the promises](../docs/promises.md).
