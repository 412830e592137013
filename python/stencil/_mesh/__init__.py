"""Works out an unstructured mesh's connectivity, parts and halos, in the driver."""
