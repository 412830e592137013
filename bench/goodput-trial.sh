#!/bin/bash
# Usage: goodput-trial.sh SWITCHES SEED [OPTIONS]
export G=$1; seed=$2; shift 2
echo "== $G $seed $*"
python3 $(dirname $0)/goodput-threads.py $(dirname $0)/../target/release/stencil bench ocean --grid 10x10 --steps 600 --seed $seed --state-mib 16 --checkpoint-every 5 --machines 7 --cores 4 --json "$@" 2>err.txt >out.txt
[ -n "$BRIEF" ] || grep -E '^(@|lost)' err.txt
python3 -c "
import json;r=json.loads(open('out.txt').readlines()[-1])
print('gp %.3f eff %.3f p50 %.2f'%(r['goodput'],r['efficiency'],r['iteration_p50_ms']),r['digest'][:6],*['%s %.1f'%(k[:3],100*v) for k,v in r['lost_time'].items() if .001<v<.5])"
