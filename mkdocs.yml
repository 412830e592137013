# `make docs` builds this into target/site. docs/site/hooks.py adds the pages, under their paths in the repository.
site_name: Stencil
site_description: A cluster scheduler for iterative jobs of very many tiny tasks
docs_dir: docs/site
site_dir: target/site
exclude_docs: "*.py\n__pycache__"
use_directory_urls: false
hooks: [docs/site/hooks.py]

theme:
  name: material
  font: false # The site needs no internet.
  palette: { primary: teal }
  features: [content.code.copy, navigation.sections, navigation.top]

plugins:
  - search
  - mkdocs-jupyter: { include: ["*.ipynb"], execute: true, allow_errors: false, include_source: true, cache: false }
  - mkdocstrings:
      handlers:
        python:
          paths: [python]
          options:
            show_root_heading: true
            show_root_full_path: false
            show_source: false
            show_bases: false
            show_attribute_values: false
            inherited_members: true
            members_order: source
            merge_init_into_class: true
            separate_signature: true
            filters: ["!^_"]
            docstring_options: { warn_missing_types: false, warn_unknown_params: false }

markdown_extensions:
  - tables
  - pymdownx.highlight
  - pymdownx.superfences
  - toc:
      permalink: true
      # The same anchors as on GitHub.
      slugify: !!python/object/apply:pymdownx.slugs.slugify { kwds: { case: lower } }

validation:
  links: { anchors: warn, unrecognized_links: warn }
  nav: { omitted_files: warn }
not_in_nav: |
  /*/
  /examples.md
  !/docs/*.md

nav:
  - Stencil: README.md
  - Start:
      - docs/guide.md
      - Tutorial: docs/tutorial.ipynb
  - Guide:
      - docs/launches.md
      - docs/python-kernels.md
      - docs/fields.md
      - docs/meshes.md
      - docs/coupling.md
      - docs/control-flow.md
      - docs/files.md
      - docs/forcing.md
      - docs/netcdf.md
      - docs/ensembles.md
      - docs/restarting.md
      - docs/native-kernels.md
      - docs/mpi.md
      - docs/tuning.md
      - docs/reproducibility.md
      - docs/checking.md
      - docs/debugging.md
  - Operate:
      - docs/operations.md
      - docs/observability.md
      - docs/checkpoints.md
      - docs/balancing.md
      - docs/threat-model.md
  - Reference:
      - docs/kernel-contract.md
      - docs/promises.md
      - docs/known-issues.md
      - Python: reference/python.md
      - C: reference/c.md
      - Fortran: reference/fortran.md
      - Command line: reference/command-line.md
      - docs/performance.md
      - CHANGELOG.md
  - Develop:
      - ARCHITECTURE.md
      - docs/testing.md
      - docs/benchmarks.md
      - CONTRIBUTING.md
      - SECURITY.md
      - Journal: journal/README.md
