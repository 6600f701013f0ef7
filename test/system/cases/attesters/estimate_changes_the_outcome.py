#!/usr/bin/env python3
"""Sent with its estimate, a transaction stores another flag than with ample gas. CONTROL=1: no record of the gas, and one limit only."""
from lib import *
def deployer(c): return "0x61%04x80600a5f395ff3"%(len(c)//2)+c
def body():
    P=range(11,16); init_attesters()
    for i in ATTESTERS: attester(i)
    node(*network(P),*KEYLESS,blocks=2,scale=["--state-scale","0.02","--block-scale","0.01"])
    for i in P: peer(i)
    bridge(); me=rpc("eth_accounts")[0]
    tx=lambda **t: rpc("eth_getTransactionReceipt",rpc("eth_sendTransaction",{"from":me,**t}))
    dep=lambda c: tx(data=deployer(c))["contractAddress"]
    G="33" if CONTROL else "5a"; LOG="5f5260205fa0"
    cs={"emit(gasleft()); flag = 1 + (gasleft() > 100000)":dep(G+LOG+"620186a05a116001015f55"),
     "tier = 1 + (gasleft() > 50000) + (gasleft() > 100000)":dep("61c350"+G+"11620186a05a11016001015f55")}
    t=tip(); rpc("larchain_mine",128); settled(1,t); indexed(t)
    start("gw","gateway","--root","root.json","--state","gw","--listen","127.0.0.1:8545"); wait("gw",lambda:get("127.0.0.1:8545/health")[0]==200)
    bad=0
    for k,c in cs.items():
        e=rpc("eth_estimateGas",{"from":me,"to":c},hex(t),port=8545); got=[]
        for g in e,hex(5000000):
            assert tx(to=c,gas=g)["status"]=="0x1"; got.append(int(rpc("eth_getStorageAt",c,"0x0","latest"),16))
        say(k,"; estimate",int(e,16),"; stored with it, and with ample gas:",got); bad+=got[0]!=got[1]
    return bad>0,"%d of 2 store another flag"%bad
main(body)
