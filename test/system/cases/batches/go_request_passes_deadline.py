"""A Go request for a legal block of 270 million gas ignores its deadline, its cancellation and Close.

Needs Go, and TRACEWELL_SRC, a checkout. CONTROL=1 gives the block's transactions 100,000 gas each.
"""
from lib import *

PROGRAM = '''package main
import ("context"; "fmt"; "os"; "strconv"; "time"; tw "github.com/larchain/tracewell")
func main() {
	block, _ := strconv.ParseUint(os.Args[2], 10, 64)
	const limit = 300 * time.Millisecond
	for _, how := range []string{"deadline", "cancel", "close"} {
		c, err := tw.Open(tw.Config{Root: os.Args[1], State: "go-state"})
		if err != nil { panic(err) }
		ctx, cancel := context.WithCancel(context.Background())
		switch how {
		case "deadline": ctx, cancel = context.WithTimeout(ctx, limit)
		case "cancel": time.AfterFunc(limit, cancel)
		default: time.AfterFunc(limit, func() { c.Close() })
		}
		began := time.Now()
		_, err = c.TraceBlock(ctx, block)
		fmt.Printf("%.2f s with a %s at 0.3 s: %v\\n", time.Since(began).Seconds(), how, err)
		cancel()
	}
}
'''


def run():
    src = os.path.abspath(os.environ["TRACEWELL_SRC"])
    open("main.go", "w").write(PROGRAM)
    subprocess.run(["go", "build", "-o", os.path.abspath("user"), os.path.abspath("main.go")], cwd=src, check=True)
    net = devnet(peers=5, blocks=5)
    block, _ = mine(net, *["0x5b6140005f20505f56"] * 9, gas=100_000 if CONTROL else 30_000_000)
    call(net["archive_rpc"], "larchain_mine", 128)
    settle(net)
    time.sleep(3)
    out = subprocess.run(["./user", net["root"], str(block)], capture_output=True, text=True, check=True).stdout
    if "too_recent" in out:
        verdict(2, out)
    verdict(int(any(float(l.split()[0]) > 1.5 for l in out.splitlines())), "\n" + out)


os.environ.setdefault("GOCACHE", subprocess.getoutput("go env GOCACHE"))
main(run)
