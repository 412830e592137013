. .venv/bin/activate; export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1 OMPI_MCA_hwloc_base_binding_policy=core
o() { python bench/python/global_ocean.py --degrees 1 --warmup 20 --steps 120 "$@" 2>/dev/null | python -c 'import json,sys; r=json.load(sys.stdin); print(r.get("partitions"), r["step_ms"], sep=":", end=" ")'; }
up() { C=$(mktemp -d)/c; RULES=$1 stencil up --cluster $C --machines 1 --cores $2 >/dev/null 2>&1; }
down() { stencil down --cluster $C >/dev/null 2>&1; }
o --mpi 32; echo
for v in "0 32" "1 32" "3 32" "5 32" "13 32" "25 32" "1 30"; do up $v; echo -n "$v: "; o; o --tiles 8 4; o --tiles 14 7; echo; down; done
up 1 32
for t in "9 5" "14 7"; do o --tiles $t --steps 260 --name t${t// /} & sleep 2.5; stencil trace t${t// /} --cluster $C --seconds 0.5 -o /tmp/t.json >/dev/null 2>&1; wait; python bench/mpi/phases.py /tmp/t.json; done; down
