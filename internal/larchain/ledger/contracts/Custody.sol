// SPDX-License-Identifier: MIT
pragma solidity 0.8.30;

import "@openzeppelin/contracts/proxy/Clones.sol";
import "@openzeppelin/contracts/utils/Address.sol";

/// Opens deposit addresses. Each is a minimal proxy of this contract, and forwards what it is paid.
contract Custodian {
    address private immutable self = address(this);
    address payable public immutable treasury;
    uint256 public opened;

    event Opened(address indexed deposit, address indexed customer);
    event Forwarded(address indexed payer, uint256 amount);

    constructor(address payable treasury_) {
        treasury = treasury_;
    }

    function open() external returns (address deposit) {
        deposit = Clones.cloneDeterministic(self, bytes32(opened++));
        emit Opened(deposit, msg.sender);
    }

    receive() external payable {
        emit Forwarded(msg.sender, msg.value);
        Address.sendValue(treasury, msg.value);
    }
}

/// Holds one payment until its payer or its payee releases it.
contract Escrow {
    address public immutable payer = msg.sender;
    address payable public immutable payee;

    event Released(uint256 amount);

    constructor(address payable payee_) payable {
        require(msg.value > 0, "Escrow: nothing to hold");
        payee = payee_;
    }

    function release() external {
        require(msg.sender == payer || msg.sender == payee, "Escrow: not a party");
        emit Released(address(this).balance);
        Address.sendValue(payee, address(this).balance);
    }
}
