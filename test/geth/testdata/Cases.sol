// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

// Each function of Cases whose name starts with "case" is one transaction.

contract Callee {
    uint256 public count;
    event Counted(address indexed by, uint256 value);
    error Refused(uint256 code);

    function bump() public payable returns (uint256) {
        emit Counted(msg.sender, msg.value);
        return ++count;
    }

    function bumpThenFail(Callee other) external {
        bump();
        other.bump();
        revert("<b>no</b> \x1b[31m \xe2\x80\xa8 \"quoted\"");
    }

    function refuse() external pure { revert Refused(7); }
    function divide(uint256 by) external pure returns (uint256) { return 1 / by; }
    function spin() external { while (true) count++; }
    receive() external payable { count++; }
}

contract Doomed {
    event Born();
    constructor(bool fail) payable {
        emit Born();
        require(!fail, "not today");
    }
}

contract Cases {
    uint256 public count = 5; // shares its slot with Callee's under delegatecall
    uint256 cleared = 9;
    uint256 restored = 3;
    uint256 fresh;
    uint256 transient lock;
    mapping(address => string) names;
    Callee immutable callee = new Callee();
    Callee immutable other = new Callee();
    event Note(uint256 indexed step);

    constructor() payable {}

    function caseRevertInsideSuccess() external {
        emit Note(1);
        try callee.bumpThenFail(other) {} catch Error(string memory) { emit Note(2); }
        callee.bump();
        emit Note(3);
    }

    function caseRevertAfterSuccess() external {
        emit Note(1);
        callee.bump();
        callee.refuse();
    }

    function casePanic() external view { callee.divide(0); }

    function caseCallWithoutFunds() external {
        (bool ok,) = address(callee).call{value: address(this).balance + 1}(abi.encodeCall(Callee.bump, ()));
        require(!ok);
    }

    function caseDelegatecallWithValue() external payable {
        (bool ok,) = address(callee).delegatecall(abi.encodeCall(Callee.bump, ()));
        require(ok && msg.value > 0);
    }

    function caseFailedCreations() external {
        try new Doomed{value: 1}(true) {} catch {}
        try new Doomed{value: address(this).balance + 1}(false) {} catch {}
        new Doomed{salt: "a", value: 1}(false);
        bytes[3] memory inits = [
            bytes(hex"60ef5f5360015ff3"), // reserved first byte
            hex"6160015ff3", // one byte too long
            abi.encodePacked(type(Doomed).creationCode, uint256(0)) // address taken
        ];
        for (uint256 i; i < inits.length; i++) {
            try this.create{gas: 5_200_000}(inits[i]) {} catch {}
        }
    }

    function create(bytes memory init) external returns (address made) {
        assembly ("memory-safe") { made := create2(0, add(init, 32), mload(init), "a") }
    }

    function caseSlotCleared() external { delete cleared; }

    function caseSlotsRestored() external {
        this.set(0, 8);
        this.set(3, 0);
    }

    function set(uint256 a, uint256 b) external { (restored, fresh) = (a, b); }

    function caseWriteInStaticCall() external view {
        (bool ok,) = address(callee).staticcall{gas: 50_000}(abi.encodeCall(Callee.bump, ()));
        require(!ok);
    }

    function caseOutOfGasInside() external {
        try callee.spin{gas: 30_000}() {} catch { emit Note(1); }
    }

    function caseStipendTooSmall() external { payable(callee).transfer(1); }

    function casePayNewAccount() external {
        payable(address(0xabcdef)).transfer(1);
        require(address(0xfedcba).balance == 0 && address(0xfedcba).codehash == 0 && address(callee).codehash != 0);
    }

    function caseTransientLock() external {
        if (lock++ < 3) this.caseTransientLock();
        names[msg.sender] = string.concat(names[msg.sender], "a name that outgrows its slot");
    }
}
