"""The MATLAB interpreter. GNU Octave 10 gives the same value of mpc.x for every program."""

import numpy as np
import pytest

from gridtwin.model.importers.matlab import parse_case_file

PREAMBLE = "function mpc = program\nA = [1 2 3; 4 5 6]; mpc.x = 0;\n"
PROGRAMS = [
    ("mpc.x = [2^3^2, -2^2, 2^-1, 2^-2^2, 1:3 - 1, 8/2/2, 2\\8, ~0 + 1];", [[64, -4, 0.5, 1 / 16, 1, 2, 2, 4, 2]]),
    ("mpc.x = [1 -2, 1 - 2, 1-2, 1 , -2, 1 + ...\n 2, 1 +2];", [[1, -2, -1, -1, 1, -2, 3, 1, 2]]),
    ("mpc.x = [1 - 2 5; 3 +4];", [[-1, 5], [3, 4]]),
    ("b = 5; mpc.x = [b (2) b' A(1, 2)' 1d2 1.e1 .5 2.^2 1./4];", [[5, 2, 5, 2, 100, 10, 0.5, 4, 0.25]]),
    ("mpc.x = A * A';", [[14, 32], [32, 77]]),
    ("mpc.x = A .* [1; 2] ./ [1 2 3];", [[1, 1, 1], [8, 5, 4]]),
    ("mpc.x = [A(3), A(end), A(end, end - 1), A(2, 3:-2:1), A([1 2])];", [[2, 6, 5, 6, 4, 1, 4]]),
    ("mpc.x = [A(:); A(A > 4)]';", [[1, 4, 2, 5, 3, 6, 5, 6]]),
    ("mpc.x = A; mpc.x(:, 2:3) = mpc.x(:, 2:3) * 2; mpc.x(1) = A(2, 2);", [[5, 4, 6], [4, 10, 12]]),
    ("mpc.x = A; mpc.x(mpc.x(:, 1) == 4 & A(:, 2) ~= 0, [1 3]) = 0;", [[1, 2, 3], [0, 5, 0]]),
    ("mpc.x = A; mpc.x(end + 1, :) = [7; 8; 9]; mpc.x(1, :) = []; mpc.x(:, 2) = [];", [[4, 6], [7, 9]]),
    ("mpc.x = [A; zeros(1, size(A, 2))]; mpc.x(1, 4) = 9;", [[1, 2, 3, 9], [4, 5, 6, 0], [0, 0, 0, 0]]),
    ("mpc.x = A; mpc.x(:) = 1:6;", [[1, 3, 5], [2, 4, 6]]),
    ("mpc.x = []; for i = find(A(1, :) > 1), mpc.x(end + 1) = i; end", [[2, 3]]),
    (
        "mpc.x = [sum(A), max(A(:)), min(2, 3), round(-2.5), numel(A), 0:0.1:0.3 > 0.25];",
        [[5, 7, 9, 6, 2, -3, 6, 0, 0, 0, 1]],
    ),
    ("mpc.note = 1, mpc.x = 2; mpc.note = 'a;%''b', mpc.x = mpc.x + 1 % it's 3", [[3]]),
    ("mpc.x = A(1)'; % it's not 'text\nmpc.x = mpc.x + 1;", [[2]]),
    ('mpc.note = "50% \'"; mpc.x = 4;', [[4]]),
    ("%{\nmpc.x = 1;\n  %{\n  %}\nmpc.x = 2;\n%}\n", [[0]]),
    ("%{ not a block\nmpc.x = 1;\n%}\n", [[1]]),
    ("mpc.x = [1 2 % ]\n%{\n9 9\n%}\n3 ... 9 ]\n 4];", [[1, 2], [3, 4]]),
    ("mpc.x = 1; return\nmpc.x = 2;", [[1]]),
    ("for i = 1:5\n mpc.x = i; if i == 3, return; end\nend", [[3]]),
    ("if A - 1, mpc.x = 1; elseif [], mpc.x = 2; else mpc.x = A(end); end", [[6]]),
    ("if 0 && missing\n mpc = missing(mpc);\nend", [[0]]),
    ("end\nfunction mpc = other(mpc)\nmpc.x = 1;\nend", [[0]]),
    ("function mpc = other(mpc)\nmpc.x = 1;", [[0]]),
    ("copy = mpc; copy.x = 7; B = A; B(1) = 9; mpc.x = mpc.x + A(1);", [[1]]),
    ("[~, ~, ~, ~, PD, other] = idx_bus; mpc.x = [PD other]; define_constants; mpc.x(3) = PD + PF;", [[1, 2, 17]]),
    ("mpc.date = datestr(now); mpc.a.b = 2; clear A\nmpc.x = mpc.a.b;", [[2]]),
]


@pytest.mark.parametrize(("program", "expected"), PROGRAMS, ids=range(len(PROGRAMS)))
def test_programs_give_matlabs_result(program, expected):
    np.testing.assert_array_equal(parse_case_file(PREAMBLE + program).members["x"], expected, strict=False)
    assert parse_case_file(PREAMBLE + program).members["x"].shape == np.shape(expected)
