pragma solidity ^0.8.24;

/// A token whose state lives in a proxy.
contract Token {
    mapping(address => uint256) public balanceOf;
    uint256 public totalSupply;

    event Transfer(address indexed from, address indexed to, uint256 amount);

    error Short(uint256 held, uint256 wanted);

    function initialize(uint256 supply) external {
        require(totalSupply == 0, "already initialized");
        balanceOf[msg.sender] = totalSupply = supply;
        emit Transfer(address(0), msg.sender, supply);
    }

    function transfer(address to, uint256 amount) external returns (bool) {
        if (balanceOf[msg.sender] < amount) revert Short(balanceOf[msg.sender], amount);
        balanceOf[msg.sender] -= amount;
        balanceOf[to] += amount;
        emit Transfer(msg.sender, to, amount);
        return true;
    }
}

contract Proxy {
    address private immutable logic;

    constructor(address logic_) {
        logic = logic_;
    }

    fallback(bytes calldata input) external returns (bytes memory) {
        (bool ok, bytes memory output) = logic.delegatecall(input);
        if (!ok) {
            assembly {
                revert(add(output, 32), mload(output))
            }
        }
        return output;
    }
}

/// Makes traces that are hard to read, or to show safely.
contract Payroll {
    uint256 public paid;

    event Skipped(address indexed worker, uint256 wage);

    /// Pays whom it can, and carries on past the others.
    function payEach(Token token, address[] calldata workers, uint256 wage) external {
        for (uint256 i = 0; i < workers.length; i++) {
            try token.transfer(workers[i], wage) {
                paid++;
            } catch {
                emit Skipped(workers[i], wage);
            }
        }
    }

    /// Pays, and then fails with any text.
    function payThenFail(Token token, address worker, string calldata text) external {
        token.transfer(worker, 1);
        this.fail(text);
    }

    function fail(string calldata text) external pure {
        revert(text);
    }

    /// Makes many calls.
    function poll(uint256 times) external {
        for (uint256 i = 0; i < times; i++) this.paid();
        paid++;
    }
}
