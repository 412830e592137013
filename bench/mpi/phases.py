import json,collections,statistics as st,sys
ev=[e for e in json.load(open(sys.argv[1] if sys.argv[1:] else '/tmp/lead/trace.json'))['traceEvents'] if e['ph']=='X']
its=sorted({e['args']['iteration'] for e in ev})[1:-1]; ev=[e for e in ev if its[0]<=e['args']['iteration']<=its[-1]]
ev.sort(key=lambda e:e['ts']); n=len(its); cores=len({e['tid'] for e in ev})
print('step',round((ev[-1]['ts']-ev[0]['ts'])/n),'cores',cores)
by=collections.defaultdict(list); last={}; end={}
for e in ev:
    p=e['args']['partition']; e['moved']=last.get(p,e['tid'])!=e['tid']; last[p]=e['tid']
    e['gap']=e['ts']-end.get(e['tid'],e['ts']); end[e['tid']]=e['ts']+e['dur']; by[e['name']].append(e)
for k,v in by.items():
    d=sorted(e['dur'] for e in v); g=collections.defaultdict(list)
    for e in v: g[e['args']['iteration']].append(e)
    span=[max(e['ts']+e['dur'] for e in x)-x[0]['ts'] for x in g.values()]
    m=lambda f:round(st.median([e['dur'] for e in v if e['moved']==f] or [0]),1)
    print(k[:11],'busy',round(sum(d)/n/cores),'gaps',round(sum(e['gap'] for e in v)/n/cores),'span',round(st.median(span)),'stay/moved',m(0),m(1),'p99',round(d[len(d)*99//100]),'mv%',round(100*sum(e['moved'] for e in v)/len(v)),'gap',round(st.median(e['gap'] for e in v),1),'big',round(sum(e['gap'] for e in v if e['gap']>200)/n/cores))
